#include "cluster/runtime/config.h"

#include <toml++/toml.h>

#include <algorithm>
#include <array>
#include <format>
#include <limits>
#include <set>
#include <sstream>

#include "base/bytes.h"
#include "base/file.h"
#include "net/certificates.h"

namespace shellcube::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kFormatVersion = 1;
constexpr std::string_view kFileName = "cluster.toml";
constexpr int kMebibyteBits = 20;

// Takes typed values from one table, and remembers the first that is wrong.
class Fields {
 public:
  explicit Fields(const toml::table& table) : table_(table) {}

  std::string Text(std::string_view key, std::string_view otherwise = {}) {
    const toml::node* node = Take(key);
    if (node == nullptr) return std::string(otherwise);
    if (!node->is_string()) Refuse(*node, key, "must be a string");
    return node->value_or(std::string());
  }

  template <class Number>
  Number Count(std::string_view key) {
    const toml::node* node = Take(key);
    if (node == nullptr) return 0;
    const auto value = node->value_exact<std::int64_t>().value_or(-1);
    if (value < 0 || !std::in_range<Number>(value)) {
      Refuse(*node, key, std::format("must be from 0 to {}", std::numeric_limits<Number>::max()));
    }
    return static_cast<Number>(value);
  }

  std::vector<std::string> Texts(std::string_view key) {
    std::vector<std::string> texts;
    for (const toml::node& item : List(key, toml::node_type::string)) {
      texts.push_back(item.value_or(std::string()));
    }
    return texts;
  }

  const toml::array& List(std::string_view key, toml::node_type type) {
    static const toml::array empty;
    const toml::node* node = Take(key);
    if (node == nullptr) return empty;
    const toml::array* list = node->as_array();
    if (list != nullptr && (list->empty() || list->is_homogeneous(type))) return *list;
    Refuse(*node, key, "must be a list of one kind of value");
    return empty;
  }

  Status Finish() {
    for (const auto& [key, node] : table_) {
      if (!taken_.contains(key.str())) Refuse(node, key.str(), "is not a known key");
    }
    return outcome_;
  }

 private:
  const toml::node* Take(std::string_view key) {
    taken_.insert(key);
    return table_.get(key);
  }

  void Refuse(const toml::node& node, std::string_view key, std::string_view problem) {
    if (!outcome_) return;
    outcome_ = Fail(code::kInvalid,
                    std::format("line {}: '{}' {}", node.source().begin.line, key, problem));
  }

  const toml::table& table_;
  std::set<std::string_view> taken_;
  Status outcome_;
};

std::string JoinAddress(std::string_view host, std::uint16_t port) {
  return host.contains(':') ? std::format("[{}]:{}", host, port) : std::format("{}:{}", host, port);
}

Result<Member> ParseMember(const toml::table& table, const fs::path& cluster_folder) {
  Fields fields(table);
  const net::Role role = SC_TRY(RoleNamed(fields.Text("role")));
  Member member = NewMember(cluster_folder, role, fields.Count<std::uint32_t>("id"));
  member.host = fields.Text("host");
  member.listen_host = fields.Text("listen_host", member.host);
  member.port = fields.Count<std::uint16_t>("port");
  member.metrics_port = fields.Count<std::uint16_t>("metrics_port");
  member.peer_port = fields.Count<std::uint16_t>("peer_port");
  member.sql_port = fields.Count<std::uint16_t>("sql_port");
  member.folder = cluster_folder / fields.Text("folder", member.folder.string());
  for (const std::string& disk : fields.Texts("disks")) {
    member.disks.push_back(cluster_folder / disk);
  }
  member.threads = fields.Count<int>("threads");
  member.memory_bytes = std::uint64_t{fields.Count<std::uint32_t>("memory_mib")} << kMebibyteBits;
  member.machine = fields.Text("machine");
  member.rack = fields.Text("rack");
  SC_TRY(fields.Finish());

  for (const auto& [key, missing] :
       {std::pair{"host", member.host.empty()},
        {"port", member.port == 0},
        {"metrics_port", member.metrics_port == 0},
        {"peer_port", role == net::Role::kCatalog && member.peer_port == 0},
        {"sql_port", role == net::Role::kGateway && member.sql_port == 0},
        {"disks", role == net::Role::kNode && member.disks.empty()}}) {
    if (missing) return Fail(code::kInvalid, std::format("{} has no '{}'", member.name, key));
  }
  return member;
}

Result<Config> Parse(std::string_view text, const fs::path& folder) {
  toml::table table;
  try {
    table = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return Fail(code::kInvalid,
                std::format("line {}: {}", error.source().begin.line, error.description()));
  }
  Fields fields(table);
  if (const auto version = fields.Count<std::int64_t>("version"); version != kFormatVersion) {
    return Fail(
        code::kUnsupported,
        std::format("its version is {}, and this program reads {}", version, kFormatVersion),
        "Use the release of Shellcube that wrote it, or a later one.");
  }
  Config config{.folder = folder,
                .id = fields.Text("id"),
                .external_catalog = fields.Texts("external_catalog"),
                .next_node_id = fields.Count<std::uint32_t>("next_node_id")};
  std::set<std::string> names;
  for (const toml::node& entry : fields.List("member", toml::node_type::table)) {
    Member member = SC_TRY(ParseMember(*entry.as_table(), folder));
    if (!names.insert(member.name).second) {
      return Fail(code::kDuplicate, std::format("{} is listed twice", member.name));
    }
    if (member.role == net::Role::kNode) {
      config.next_node_id = std::max(config.next_node_id, member.id + 1);
    }
    config.members.push_back(std::move(member));
  }
  SC_TRY(fields.Finish());
  return config;
}

// Paths inside the cluster folder are stored relative to it, so that it can be moved or copied.
std::string StoredPath(const fs::path& path, const fs::path& cluster_folder) {
  const fs::path relative = path.lexically_relative(cluster_folder);
  return relative.empty() || *relative.begin() == ".." ? path : relative;
}

toml::table Describe(const Member& member, const fs::path& cluster_folder) {
  toml::table table{{"role", NameOfRole(member.role)}, {"id", member.id}, {"host", member.host}};
  const auto put_number = [&](std::string_view key, std::uint64_t value) {
    if (value != 0) table.insert(key, static_cast<std::int64_t>(value));
  };
  const auto put_text = [&](std::string_view key, const std::string& value) {
    if (!value.empty()) table.insert(key, value);
  };
  if (member.listen_host != member.host) put_text("listen_host", member.listen_host);
  put_number("port", member.port);
  put_number("metrics_port", member.metrics_port);
  put_number("peer_port", member.peer_port);
  put_number("sql_port", member.sql_port);
  put_number("threads", member.threads);
  put_number("memory_mib", member.memory_bytes >> kMebibyteBits);
  put_text("folder", StoredPath(member.folder, cluster_folder));
  put_text("machine", member.machine);
  put_text("rack", member.rack);
  toml::array disks;
  for (const fs::path& disk : member.disks) disks.push_back(StoredPath(disk, cluster_folder));
  if (!disks.empty()) table.insert("disks", std::move(disks));
  return table;
}

constexpr std::array<std::string_view, 5> kRoleNames = {"admin", "node", "gateway", "controller",
                                                        "catalog"};

}  // namespace

std::string Member::At(std::uint16_t any_port) const { return JoinAddress(host, any_port); }

std::string Member::ListenAt(std::uint16_t any_port) const {
  return JoinAddress(listen_host, any_port);
}

Result<Config> Config::Load(const fs::path& folder) {
  std::error_code ignored;
  const fs::path absolute = fs::weakly_canonical(fs::absolute(folder), ignored);
  const fs::path path = absolute / kFileName;
  const auto text = ReadFile(path);
  if (!text && text.error().Is(code::kNotFound)) {
    return Fail(code::kNotFound, std::format("{} is not a cluster folder", folder.string()),
                "Name the folder that holds cluster.toml, or make a cluster with 'shellcube up'.");
  }
  auto config = Parse(SC_TRY(text), absolute);
  if (!config) {
    Error& error = config.error();
    error.cause = std::format("{}: {}", path.string(), error.cause);
    if (error.remedy.empty()) error.remedy = "Correct the file.";
  }
  return config;
}

Status Config::Save() const {
  toml::table table{{"version", kFormatVersion}, {"id", id}, {"next_node_id", next_node_id}};
  toml::array urls;
  urls.insert(urls.end(), external_catalog.begin(), external_catalog.end());
  if (!urls.empty()) table.insert("external_catalog", std::move(urls));
  toml::array entries;
  for (const Member& member : members) entries.push_back(Describe(member, folder));
  table.insert("member", std::move(entries));
  std::ostringstream text;
  text << table << '\n';
  return ReplaceFile(folder / kFileName, text.view(), 0644);
}

Result<Member> Config::Find(std::string_view name) const {
  const auto found = std::ranges::find(members, name, &Member::name);
  if (found != members.end()) return *found;
  return Fail(code::kNotFound, std::format("the cluster has no member '{}'", name),
              "'shellcube status' lists the members.");
}

std::vector<Member> Config::WithRole(net::Role role) const {
  std::vector<Member> found;
  std::ranges::copy_if(members, std::back_inserter(found),
                       [&](const Member& member) { return member.role == role; });
  return found;
}

std::vector<Member> Config::Anchors() const {
  std::vector<Member> catalog = WithRole(net::Role::kCatalog);
  return catalog.empty() ? WithRole(net::Role::kController) : catalog;
}

std::uint32_t Config::AnchorsChecksum() const {
  std::uint64_t sum = 0;
  for (const Member& anchor : Anchors()) sum += Checksum(anchor.Address());
  return static_cast<std::uint32_t>(sum);
}

std::vector<std::string> Config::CatalogUrls() const {
  std::vector<std::string> urls;
  for (const Member& member : WithRole(net::Role::kCatalog)) {
    urls.push_back("https://" + member.Address());
  }
  return urls.empty() ? external_catalog : urls;
}

net::Credentials Config::CredentialsFor(net::Role role) const {
  net::Credentials credentials = net::CredentialsIn(credentials_folder(), NameOfRole(role));
  for (const Member& anchor : Anchors()) credentials.anchors.push_back(anchor.Address());
  return credentials;
}

net::Credentials Config::ForCatalog(net::Credentials credentials) const {
  if (std::error_code ignored;
      !external_catalog.empty() && fs::exists(catalog_authority(), ignored)) {
    credentials.authority = catalog_authority();
  }
  return credentials;
}

Result<std::string> Config::AdministratorPassword() const {
  const std::string text = SC_TRY(ReadFile(credentials_folder() / "password"));
  return text.substr(0, text.find_first_of("\r\n"));
}

fs::path Config::LockOf(const Member& member) const {
  return folder / "run" / (member.name + ".lock");
}

fs::path Config::LogOf(const Member& member) const {
  return folder / "logs" / (member.name + ".log");
}

std::string_view NameOfRole(net::Role role) { return kRoleNames[std::to_underlying(role)]; }

Result<net::Role> RoleNamed(std::string_view name) {
  const auto* found = std::ranges::find(kRoleNames, name);
  if (found != kRoleNames.end() && name != "admin") {
    return static_cast<net::Role>(found - kRoleNames.begin());
  }
  return Fail(code::kInvalid, std::format("'{}' is not a member's role", name),
              "Use node, gateway, controller or catalog.");
}

Member NewMember(const fs::path& cluster_folder, net::Role role, std::uint32_t id, int disks) {
  Member member{.name = std::format("{}-{}", NameOfRole(role), id), .role = role, .id = id};
  member.folder = cluster_folder / "data" / member.name;
  for (int disk = 0; disk < disks; ++disk) {
    member.disks.push_back(member.folder / std::format("disk-{}", disk));
  }
  return member;
}

}  // namespace shellcube::cluster
