ecvol_add_library(metadata ecvol_format)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_compile_options(ecvol_metadata PRIVATE -mpopcnt)
endif()
