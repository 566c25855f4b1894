find_package(rapidcheck REQUIRED)
ecvol_add_test(membership ecvol_membership ecvol_io rapidcheck)
