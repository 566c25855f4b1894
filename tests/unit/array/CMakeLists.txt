ecvol_add_test(array ecvol_array)
