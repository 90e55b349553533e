// Throwaway certificates for tests.
#pragma once

#include <cstdlib>
#include <filesystem>
#include <format>
#include <memory>
#include <string>

#include "net/rpc.h"

namespace shellcube::net {

class TestAuthority {
 public:
  TestAuthority() {
    std::string pattern = std::filesystem::temp_directory_path() / "shellcube-tls-XXXXXX";
    folder_ = mkdtemp(pattern.data());
    MakeCertificate("authority", "/CN=authority", "");
  }
  TestAuthority(const TestAuthority&) = delete;
  TestAuthority& operator=(const TestAuthority&) = delete;
  ~TestAuthority() { std::filesystem::remove_all(folder_); }

  // Writes over the files of an earlier certificate with the same name.
  [[nodiscard]] Credentials Issue(const std::string& name, const std::string& role) const {
    MakeCertificate(name, std::format("/OU={}/CN={}", role, name),
                    "-CA authority.crt -CAkey authority.key");
    return {folder_ / "authority.crt", folder_ / (name + ".crt"), folder_ / (name + ".key")};
  }

  [[nodiscard]] std::unique_ptr<Network> Join(const std::string& role) const {
    return Network::Create(Issue(role, role), 2).value();
  }

 private:
  void MakeCertificate(const std::string& name, const std::string& subject,
                       const std::string& signer) const {
    const std::string command = std::format(
        "cd '{0}' && openssl req -x509 -newkey ed25519 -noenc -subj {2} -keyout {1}.key "
        "-out {1}.crt {3} 2>/dev/null",
        folder_.string(), name, subject, signer);
    SC_CHECK(std::system(command.c_str()) == 0);  // NOLINT
  }

  std::filesystem::path folder_;
};

inline std::string ListenOnLoopback(Network& network) {
  network.Listen("127.0.0.1:0").value();
  return std::format("127.0.0.1:{}", network.port());
}

}  // namespace shellcube::net
