find_package(rapidcheck REQUIRED)
# The tests compare the bitmaps with those of the library that format versions 1 and 2 were written with.
find_package(roaring REQUIRED)
ecvol_add_test(metadata ecvol_metadata ecvol_io rapidcheck roaring::roaring)
