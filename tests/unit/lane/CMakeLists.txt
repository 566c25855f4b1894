find_package(rapidcheck REQUIRED)
ecvol_add_test(lane ecvol_lane ecvol_test_data rapidcheck)
