# Read by ctest after the discovery of the tests. These take minutes under ASan, so they start first.
set(pattern "SlowDiskQueueTest|SwitchCrashTest|CrashAtAnyWriteOfADiscard|RebuildWindowLosesNothing|DamageOverflowTest")
string(APPEND pattern "|TailAdvancesInSmallSteps|RandomRunTest|HungSectorTest|AttachmentRandomTest|DeterminismTest")
foreach(name IN LISTS simulator_test_TESTS)
  if(name MATCHES "${pattern}")
    set_tests_properties("${name}" PROPERTIES COST 1000)
  endif()
endforeach()
