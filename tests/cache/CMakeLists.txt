find_package(rapidcheck REQUIRED)
ecvol_add_test(cache ecvol_cache rapidcheck)
