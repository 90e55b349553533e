#include "base/test_point.h"

#include <dlfcn.h>
#include <link.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <format>
#include <string>

#include "base/file.h"

namespace shellcube {
namespace {

namespace fs = std::filesystem;

// Of this program, or of the extension inside PostgreSQL.
bool RunsFromBuildFolder() {
  Dl_info unused{};
  link_map* object = nullptr;
  if (dladdr1(reinterpret_cast<void*>(&RunsFromBuildFolder), &unused,
              reinterpret_cast<void**>(&object), RTLD_DL_LINKMAP) == 0) {
    return false;
  }
  std::error_code ignored;
  const fs::path file = *object->l_name != 0 ? object->l_name : "/proc/self/exe";
  return fs::exists(fs::canonical(file, ignored).parent_path().parent_path() / "CMakeCache.txt",
                    ignored);
}

// Where a test listens, on a socket for each point that it watches. Empty if points are inert.
const std::string& SocketFolder() {
  // Never destroyed, since other threads may reach a point while the process exits.
  static const std::string* const kFolder = [] {
    const char* given = std::getenv("SHELLCUBE_TEST_POINTS");  // NOLINT(concurrency-mt-unsafe)
    return new std::string(given != nullptr && RunsFromBuildFolder() ? given : "");
  }();
  return *kFolder;
}

// Waits until the test hangs up, or sends a SQLSTATE.
std::string AskTest(std::string_view name) {
  if (SocketFolder().empty()) return {};
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::string path = std::format("{}/{}", SocketFolder(), name);
  path.copy(address.sun_path, sizeof address.sun_path - 1);
  const Descriptor test(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (connect(test.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0) return {};
  std::array<char, code::kIo.size()> sqlstate{};
  const ssize_t got = TEMP_FAILURE_RETRY(read(test.get(), sqlstate.data(), sqlstate.size()));
  return got > 0 ? std::string(sqlstate.data(), static_cast<std::size_t>(got)) : std::string();
}

}  // namespace

void HoldPoint(std::string_view name) { AskTest(name); }

Status FailPoint(std::string_view name) {
  const std::string sqlstate = AskTest(name);
  if (sqlstate.empty()) return {};
  return Fail(sqlstate, std::format("a test made {} fail", name));
}

}  // namespace shellcube
