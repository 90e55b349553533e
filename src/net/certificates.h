// A cluster's certificate authorities, and the certificates that they issue to each role.
#pragma once

#include <chrono>
#include <cstddef>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "net/rpc.h"

namespace shellcube::net {

// etcd can't tell roles apart, so there are two authorities. It trusts only this one, which signs
// for the roles that use the catalog. Everything else trusts authority.crt, which lists both.
inline constexpr std::string_view kControlAuthority = "control-authority";

// The subject of PostgreSQL's server certificate. It is no member's role, and opens no door.
inline constexpr std::string_view kSqlSubject = "sql";

// Nor is this one, which opens only the metrics.
inline constexpr std::string_view kMonitorSubject = "monitor";

// Where the files of `subject` lie in `folder`. A subject is a role's name, or one of those two.
Credentials CredentialsIn(const std::filesystem::path& folder, std::string_view subject);

// Gives every subject a certificate, valid for two years, for `hosts` and the loopback addresses.
// The authorities and any keys that `folder` already has are kept, so calling it again renews the
// certificates under running members.
Status IssueCertificates(const std::filesystem::path& folder,
                         const std::vector<std::string>& hosts = {});

// Negative once the certificate has expired.
Result<std::chrono::days> DaysLeft(const std::filesystem::path& certificate);

// Whether it names this host or address.
Result<bool> IsIssuedFor(const std::filesystem::path& certificate, const std::string& host);

// Twice `bytes` hexadecimal digits, fit for a secret.
std::string RandomHex(std::size_t bytes);

}  // namespace shellcube::net
