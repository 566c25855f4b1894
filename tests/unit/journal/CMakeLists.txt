find_package(rapidcheck REQUIRED)
ecvol_add_test(journal ecvol_journal rapidcheck)
