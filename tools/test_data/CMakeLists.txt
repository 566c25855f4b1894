ecvol_add_library(test_data ecvol_base)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  set_source_files_properties(sector_content.cc PROPERTIES COMPILE_OPTIONS -msse4.2)
endif()
