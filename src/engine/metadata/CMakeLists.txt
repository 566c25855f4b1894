find_package(roaring REQUIRED)
ecvol_add_library(metadata ecvol_format roaring::roaring)
