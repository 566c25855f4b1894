ecvol_add_test(checker ecvol_checker)
