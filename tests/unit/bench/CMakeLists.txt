ecvol_add_test(bench ecvol_bench)
