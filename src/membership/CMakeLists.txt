find_package(roaring REQUIRED)
ecvol_add_library(membership ecvol_layout roaring::roaring)
