#include "admin/default_socket.h"

#include <gmock/gmock.h>

#include <fstream>

#include "unit/io/test_support.h"

namespace ecvol {
namespace {

TEST(DefaultSocketTest, IsTheOnlySocketOfTheDirectory) {
  const TemporaryDirectory directory;
  const std::string default_path = directory.get_path("ecvold.sock");
  const auto create_file = [&](std::string_view name) { ASSERT_TRUE(std::ofstream(directory.get_path(name))); };
  EXPECT_EQ(find_default_socket(default_path).value(), default_path);
  create_file("main.sock");
  create_file("main.members.json");
  EXPECT_EQ(find_default_socket(default_path).value(), directory.get_path("main.sock"));
  create_file("other.sock");
  EXPECT_THAT(get_message(find_default_socket(default_path).status()), testing::HasSubstr("other.sock"));
  create_file("ecvold.sock");
  EXPECT_EQ(find_default_socket(default_path).value(), default_path);
}

}  // namespace
}  // namespace ecvol
