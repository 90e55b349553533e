#include "cli/members/catalog_member.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <csignal>
#include <format>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>
#include <span>
#include <thread>

#include "base/file.h"
#include "base/loopback.h"
#include "base/parallel.h"
#include "base/test_point.h"
#include "cli/members/etcd_identity.h"
#include "cli/members/members.h"
#include "cluster/catalog/etcd.h"
#include "cluster/catalog/upkeep.h"
#include "cluster/commit/bootstrap.h"
#include "cluster/runtime/http.h"
#include "cluster/runtime/process.h"
#include "net/certificates.h"

namespace shellcube::cli {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using cluster::Config;
using cluster::Member;
using nlohmann::json;

constexpr std::chrono::milliseconds kPatience = 2s;

Result<json> Call(const Config& config, const Member& member, std::string_view path,
                  const json& request = json::object(),
                  std::chrono::milliseconds patience = kPatience) {
  const auto response =
      SC_TRY(cluster::Fetch({.url = std::format("https://{}/v3/{}", member.Address(), path),
                             .body = request.dump(),
                             .credentials = config.CredentialsFor(net::Role::kCatalog),
                             .timeout = patience}));
  json reply = json::parse(response.body, nullptr, false);
  if (response.ok && reply.is_object()) return reply;
  return Fail(code::kConflict, std::format("{} says: {}", member.name, response.body));
}

std::string IdIn(const json& status) { return status.value("/header/member_id"_json_pointer, ""); }
std::string PeerUrl(const Member& member) { return "https://" + member.At(member.peer_port); }
fs::path DataOf(const Member& member) { return member.folder / "etcd"; }
fs::path LogOf(const Member& member) { return DataOf(member) / "member" / "wal"; }
// Where a log with a removed id stays, as proof of that, until the member has a new one.
fs::path OldLogOf(const Member& member) { return DataOf(member) / "old-wal"; }

// The peer URL under which the member's data was written. Absent up to 0.3.1.
fs::path UrlRecordOf(const Member& member) { return DataOf(member) / "peer-url"; }

// Kept apart from the member's disk. It says that an empty disk is a loss, not a first start.
fs::path StartedMarkOf(const Config& config, const Member& member) {
  return config.LockOf(member).replace_extension("started");
}

struct Seat {
  std::string id;
  std::string peer_url;
  bool learner = false;
  bool was_used = false;
};

std::vector<Seat> SeatsIn(const json& reply) {
  std::vector<Seat> seats;
  for (const json& member : reply.value("members", json::array())) {
    seats.push_back({.id = member.value("ID", ""),
                     .peer_url = member.value("/peerURLs/0"_json_pointer, ""),
                     .learner = member.value("isLearner", false)});
  }
  return seats;
}

// One member may be between two seats, and another may have moved.
Status CheckSeatsAreOurs(const Config& config, const Member& other, std::span<const Seat> seats) {
  const std::vector<Member> all = config.WithRole(net::Role::kCatalog);
  const auto seated = std::ranges::count_if(all, [&](const Member& member) {
    return std::ranges::contains(seats, PeerUrl(member), &Seat::peer_url);
  });
  if (2 * seated > std::ssize(all)) return {};
  return Fail(
      code::kDenied,
      std::format("{} at {} belongs to another copy of this cluster", other.name, other.Address()),
      "Give every catalog member a new address in this copy's cluster.toml.");
}

struct Others {
  std::optional<Member> leader;  // Its list of seats is the current one.
  bool majority = false;         // Enough voters answer to elect one.
};

Others AskOthers(const Config& config, const Member& self,
                 std::chrono::milliseconds patience = kPatience) {
  const std::vector<Member> all = config.WithRole(net::Role::kCatalog);
  std::mutex mutex;
  Others others;
  std::size_t voters = 0;
  std::ignore = ParallelFor(all.size(), all.size(), [&](std::size_t index) -> Status {
    if (all[index] == self) return {};
    const auto status = Call(config, all[index], "maintenance/status", json::object(), patience);
    if (!status || status->value("isLearner", false)) return {};
    const std::scoped_lock lock(mutex);
    others.majority = 2 * ++voters > all.size();
    if (status->value("leader", "none") == IdIn(*status)) others.leader = all[index];
    return {};
  });
  return others;
}

// A copy of the cluster may still name one of the original's members. Their seats tell.
Status CheckNoStranger(const Config& config, const Member& self) {
  const std::vector<Member> all = config.WithRole(net::Role::kCatalog);
  return ParallelFor(all.size(), all.size(), [&](std::size_t index) -> Status {
    if (all[index] == self) return {};
    const auto list =
        Call(config, all[index], "cluster/member/list", json::object(), kPatience / 4);
    if (!list) return {};
    return CheckSeatsAreOurs(config, all[index], SeatsIn(*list));
  });
}

// Gives up the member's seat and data, and takes a learner's seat. Returns all the seats.
Result<std::vector<Seat>> Rejoin(const Config& config, const Member& self, const Member& leader) {
  const std::vector<Seat> seats = SeatsIn(SC_TRY(Call(config, leader, "cluster/member/list")));
  SC_TRY(CheckSeatsAreOurs(config, leader, seats));
  const auto own = std::ranges::find(seats, PeerUrl(self), &Seat::peer_url);
  if (own != seats.end()) {
    // With two seats empty, two machines would be a quorum, and losing both would lose commits.
    const auto voters = std::ranges::count(seats, false, &Seat::learner);
    if (!own->learner && voters < std::ssize(config.WithRole(net::Role::kCatalog))) {
      return Fail(code::kConflict, "another member is joining");
    }
    SC_TRY(Call(config, leader, "cluster/member/remove", {{"ID", own->id}}));
  }
  fs::remove_all(DataOf(self));
  return SeatsIn(SC_TRY(Call(config, leader, "cluster/member/add",
                             {{"peerURLs", {PeerUrl(self)}}, {"isLearner", true}})));
}

// Held by the one member that may give up its seat. It ends with its lease.
Result<std::string> TakeTurn(const Config& config, const Member& leader) {
  constexpr std::string_view kKey = "am9pbmluZw==";  // "joining", in base 64.
  const std::string lease =
      SC_TRY(Call(config, leader, "lease/grant", {{"TTL", 10}})).value("ID", "");
  const json take = {{"compare", {{{"key", kKey}, {"target", "CREATE"}, {"create_revision", 0}}}},
                     {"success", {{{"request_put", {{"key", kKey}, {"lease", lease}}}}}}};
  if (SC_TRY(Call(config, leader, "kv/txn", take)).value("succeeded", false)) return lease;
  return Fail(code::kConflict, "another member is joining");
}

// Members answer their peers even without a quorum. It is empty if this one doesn't.
std::string AskAsPeer(const Config& config, const Member& other, const std::string& path,
                      std::chrono::milliseconds patience, std::vector<std::string> headers = {}) {
  const auto response = cluster::Fetch({.url = PeerUrl(other) + path,
                                        .credentials = config.CredentialsFor(other.role),
                                        .timeout = patience,
                                        .headers = std::move(headers)});
  return response ? response->body : "";
}

std::vector<Seat> SeatsKnownTo(const Config& config, const Member& other) {
  const json members =
      json::parse(AskAsPeer(config, other, "/members", kPatience / 4), nullptr, false);
  std::vector<Seat> seats;
  if (!members.is_array()) return seats;
  for (const json& member : members) {
    seats.push_back({.id = member.value("id", json()).dump(),
                     .peer_url = member.value("/peerURLs/0"_json_pointer, ""),
                     .learner = member.value("isLearner", false),
                     .was_used = !member.value("clientURLs", json()).empty()});
  }
  return seats;
}

// Each rejoining gives a member a new id, so an old disk has one that the others turn away.
bool TurnsAway(const Config& config, const Member& other, const EtcdIdentity& own,
               std::chrono::milliseconds patience) {
  // The request names no recipient, so it opens no stream even if the id is good.
  return AskAsPeer(config, other, std::format("/raft/stream/message/{:x}", own.member), patience,
                   {"X-Server-Version: 3.4.0", std::format("X-Etcd-Cluster-ID: {:x}", own.cluster)})
      .starts_with("removed member");
}

// The seats known to one that turns it away, if any does.
std::optional<std::vector<Seat>> SeatsIfTurnedAway(const Config& config, const Member& self) {
  const std::optional<EtcdIdentity> own =
      ReadEtcdIdentity(fs::exists(LogOf(self)) ? LogOf(self) : OldLogOf(self));
  if (!own) return std::nullopt;
  for (const Member& other : config.WithRole(net::Role::kCatalog)) {
    if (!TurnsAway(config, other, *own, kPatience / 4)) continue;
    if (auto seats = SeatsKnownTo(config, other); !seats.empty()) return seats;
  }
  return std::nullopt;
}

// For a member with no data. They would turn it away as a founder, since its seat has been used.
std::optional<std::vector<Seat>> SeatsIfUsed(const Config& config, const Member& self) {
  for (const Member& other : config.WithRole(net::Role::kCatalog)) {
    std::vector<Seat> seats = SeatsKnownTo(config, other);
    const auto own = std::ranges::find(seats, PeerUrl(self), &Seat::peer_url);
    if (own != seats.end() && own->was_used && CheckSeatsAreOurs(config, other, seats))
      return seats;
  }
  return std::nullopt;
}

struct Entrance {
  enum class Way : std::uint8_t { kFounding, kOnOwnData, kAsLearner, kInOwnSeat };

  Way way = Way::kAsLearner;
  std::vector<std::string> peers;  // NAME=URL
};

Entrance Afresh(Entrance::Way way, const std::vector<Member>& all, const std::vector<Seat>& seats) {
  Entrance entrance{way};
  for (const Seat& seat : seats) {
    const auto member = std::ranges::find(all, seat.peer_url, PeerUrl);
    entrance.peers.push_back((member != all.end() ? member->name : seat.id) + "=" + seat.peer_url);
  }
  return entrance;
}

// etcd goes by the addresses in its data, so it would call the original's members in their name.
Status CheckDataIsOwn(const Member& self) {
  const auto written_as = SC_TRY(ReadIfPresent(UrlRecordOf(self)));
  if (!written_as || *written_as == PeerUrl(self) || !fs::exists(LogOf(self))) return {};
  return Fail(code::kDenied,
              std::format("its data is that of the catalog member at {}", *written_as),
              "If this is a copy of a cluster, or it has moved, run 'shellcube reset-catalog' on "
              "each catalog member's host. Otherwise put that address back in cluster.toml.");
}

Result<Entrance> Enter(const Config& config, const Member& self, bool await_election) {
  const std::vector<Member> all = config.WithRole(net::Role::kCatalog);
  Entrance entrance;
  const bool never_started = !fs::exists(StartedMarkOf(config, self));
  // Members without a quorum listen but don't answer. A first start needn't wait long for them,
  // since etcd itself refuses to found a cluster that its peers have founded.
  const auto [leader, majority] =
      AskOthers(config, self, never_started ? kPatience / 4 : kPatience);
  if (!leader && majority && await_election)
    return Fail(code::kConflict, "the others are electing a leader");
  if (leader) {
    const std::string lease = SC_TRY(TakeTurn(config, *leader));
    const auto seats = Rejoin(config, self, *leader);
    std::ignore = Call(config, *leader, "lease/revoke", {{"ID", lease}});
    return Afresh(Entrance::Way::kAsLearner, all, SC_TRY(seats));
  }
  SC_TRY(CheckDataIsOwn(self));
  // The others can't give it a new seat without its vote, so it takes the one that it last had.
  auto seats = SeatsIfTurnedAway(config, self);
  if (!seats && !fs::exists(LogOf(self)) && (never_started || !await_election)) {
    seats = SeatsIfUsed(config, self);
    // One that knows of its loss waits for the others, unless one of them has discarded its data
    // to rejoin. Two losses then leave too few.
    if (seats && !never_started &&
        std::ranges::count(*seats, false, &Seat::learner) == std::ssize(all))
      seats.reset();
  }
  if (seats) {
    if (!std::ranges::contains(*seats, PeerUrl(self), &Seat::peer_url)) {
      return Fail(code::kUnavailable, "it has given up its seat, and the catalog has no quorum",
                  kCatalogRemedy);
    }
    spdlog::warn("its data is an old copy or gone, so it takes the other members' instead");
    if (fs::exists(LogOf(self))) {
      fs::remove_all(OldLogOf(self));
      fs::rename(LogOf(self), OldLogOf(self));
    }
    fs::remove_all(LogOf(self).parent_path());
    // See EndIfDeadlocked.
    std::this_thread::sleep_for((std::ranges::find(all, self) - all.begin()) * 1s);
    return Afresh(Entrance::Way::kInOwnSeat, all, *seats);
  }
  entrance.way = never_started ? Entrance::Way::kFounding : Entrance::Way::kOnOwnData;
  if (HasLostCatalogData(config, self)) {
    return Fail(code::kUnavailable, "its data is gone, and the catalog has no quorum",
                kCatalogRemedy);
  }
  for (const Member& member : all) entrance.peers.push_back(member.name + "=" + PeerUrl(member));
  return entrance;
}

bool AnswersPeers(const Config& config, const Member& member) {
  return cluster::Fetch({.url = PeerUrl(member) + "/version",
                         .credentials = config.CredentialsFor(member.role)})
      .has_value();
}

// The lock is only this folder's, and to enter is to take the seat of whoever has the address.
Status CheckAddressIsFree(const Config& config, const Member& self) {
  try {
    asio::io_context context;
    asio::ip::tcp::resolver resolver(context);
    const asio::ip::tcp::acceptor listener(
        context, *resolver.resolve(self.listen_host, std::to_string(self.peer_port)).begin());
  } catch (const std::system_error& error) {
    return Fail(code::kIo,
                std::format("cannot listen on {}: {}", self.ListenAt(self.peer_port), error.what()),
                "Free the port. The member may be running from another folder.");
  }
  if (!AnswersPeers(config, self)) return {};
  return Fail(code::kConflict, std::format("{} is running on {} already", self.name, self.host));
}

// A founding member opens its peer port, and asks each peer a question before it answers any. Those
// that start together therefore wait a second for each other, so they start in turn.
void AwaitPredecessor(const Config& config, const Member& self) {
  const std::vector<Member> all = config.WithRole(net::Role::kCatalog);
  const auto own = std::ranges::find(all, self);
  if (own == all.begin()) return;
  const auto deadline = std::chrono::steady_clock::now() + kPatience;
  while (!AnswersPeers(config, *std::prev(own)) && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(10ms);
  }
}

// Whether something starts it again when it ends. One that `start` launched has only its watcher.
bool IsSupervised(const Config& config, const Member& self, pid_t etcd) {
  return RunsUnderSystemd(config, self) || getsid(etcd) != etcd;
}

// Its next start discards its data and rejoins. That has its own watcher, so this one ends too.
void EndToRejoin(const Config& config, const Member& self, pid_t etcd,
                 std::string_view why = "the other members have gone on without this one's data") {
  if (cluster::PidOf(config, self) != etcd) return;
  spdlog::warn("ending, since {}", why);
  const bool is_supervised = IsSupervised(config, self, etcd);
  kill(etcd, SIGKILL);
  while (cluster::PidOf(config, self) == etcd) std::this_thread::sleep_for(10ms);
  if (!is_supervised) std::ignore = StartMembers(config, {self}, 0s);
  _exit(0);
}

// After a whole stop, a member may have commits that the others' older disks lack. If they elect a
// leader without it, it can never follow.
void EndIfLeftBehind(const Config& config, const Member& self, pid_t etcd) {
  constexpr auto kLongestSilence = 8s;  // etcd itself tries again after 7.
  auto led_since = std::chrono::steady_clock::now();
  while (cluster::PidOf(config, self) == etcd && !Call(config, self, "maintenance/status")) {
    const auto now = std::chrono::steady_clock::now();
    // One that is merely paused doesn't answer its peers either.
    if (!AskOthers(config, self).leader || !AnswersPeers(config, self)) led_since = now;
    if (now - led_since > kLongestSilence) return EndToRejoin(config, self, etcd);
    std::this_thread::sleep_for(200ms);
  }
}

// An empty etcd asks each peer its version, with no time limit, before it answers any. So two that
// start at one moment wait for each other until one is ended.
void EndIfDeadlocked(const Config& config, const Member& self, pid_t etcd) {
  const auto deadline = std::chrono::steady_clock::now() + 30s;
  while (!AnswersPeers(config, self)) {
    if (cluster::PidOf(config, self) != etcd || std::chrono::steady_clock::now() > deadline) {
      return EndToRejoin(config, self, etcd, "it is stuck waiting for another member");
    }
    std::this_thread::sleep_for(200ms);
  }
  fs::remove_all(OldLogOf(self));
}

// Every key that the member had just after `mark` was written.
Result<json> KeysAt(const Config& config, const Member& member, const std::string& mark) {
  constexpr std::string_view kLeastKey = "AA==";  // As both ends of a range, it means every key.
  const std::string revision = SC_TRY(Call(config, member, "kv/range", {{"key", mark}}))
                                   .value("/kvs/0/mod_revision"_json_pointer, "0");
  // etcd's JSON gateway passes on 4 MiB at most, and a value may have 1.5 MiB.
  json request = {
      {"key", kLeastKey}, {"range_end", kLeastKey}, {"revision", revision}, {"limit", 2}};
  json keys = json::array();
  while (true) {
    const json page = SC_TRY(Call(config, member, "kv/range", request));
    for (const json& entry : page.value("kvs", json::array())) keys.push_back(entry);
    if (keys.empty() || !page.value("more", false)) return keys;
    std::string last;
    if (!absl::Base64Unescape(keys.back().value("key", ""), &last)) {
      return Fail(code::kCorrupt, member.name + " gave a key that can't be read");
    }
    request["key"] = absl::Base64Escape(last + '\0');
  }
}

// Whether a majority have the same keys as this member. It fails unless a majority agree on some.
Result<bool> AgreesWithMajority(const Config& config, const Member& self) {
  const std::string mark = absl::Base64Escape("comparing/" + self.name);
  SC_TRY(Call(config, self, "kv/put", {{"key", mark}}));
  const json own = SC_TRY(KeysAt(config, self, mark));
  const std::vector<Member> all = config.WithRole(net::Role::kCatalog);
  std::map<json, std::size_t> votes;
  for (const Member& member : all) {
    const Result<json> keys = member == self ? own : KeysAt(config, member, mark);
    if (!keys || 2 * ++votes[*keys] <= all.size()) continue;
    if (*keys == own) return true;
    // An earlier attempt's write may have landed between the readings.
    if (SC_TRY(KeysAt(config, self, mark)) == own) return false;
  }
  return Fail(code::kUnavailable, "no majority agrees");
}

// Unless it had applied those commits before its log marked them as committed. It then follows, but
// keeps their keys. etcd doesn't notice, and it would give other answers than the rest for ever.
void EndIfDiverged(const Config& config, const Member& self, pid_t etcd) {
  for (; cluster::PidOf(config, self) == etcd; std::this_thread::sleep_for(200ms)) {
    const Result<bool> agrees = AgreesWithMajority(config, self);
    if (!agrees) continue;
    if (!*agrees) EndToRejoin(config, self, etcd);
    return;
  }
}

// Promotes the member once it has caught up, for as long as its process lives.
void Promote(const Config& config, const Member& self, pid_t etcd) {
  while (cluster::PidOf(config, self) == etcd) {
    std::this_thread::sleep_for(50ms);
    const auto status = Call(config, self, "maintenance/status");
    if (!status) continue;
    std::ignore = ReplaceFile(StartedMarkOf(config, self), "");
    if (!status->value("isLearner", false)) return;
    if (const std::optional<Member> leader = AskOthers(config, self).leader) {
      std::ignore = Call(config, *leader, "cluster/member/promote", {{"ID", IdIn(*status)}});
    }
  }
}

void VoteUntilFounded(const Config& config, const Member& self, pid_t etcd) {
  cluster::Etcd catalog({"https://" + self.Address()}, config.CredentialsFor(self.role),
                        cluster::KeyPrefixOf(config));
  while (cluster::PidOf(config, self) == etcd &&
         !cluster::VoteOnFounding(catalog, config, self.name).value_or(false)) {
    std::this_thread::sleep_for(100ms);
  }
}

// etcd's last words when the others have changed since Enter, or were too slow to answer.
constexpr std::array<std::string_view, 5> kRefusals = {
    "error validating peerURLs",                        // The seats have changed.
    "cannot fetch cluster info",                        // None of the others answered.
    "incompatible with current running cluster",        // None answered its second question.
    "has already been bootstrapped",                    // It began as a founder.
    "Was the raft log corrupted, truncated, or lost?",  // A leader knew of entries that it lacks.
};

// Whether etcd ended by itself, in a way that another start mends, and wasn't stopped.
bool WasRefused(const Config& config, const Member& self, std::uintmax_t log_start) {
  HoldPoint("catalog.ended");
  const std::string log = ReadFile(config.LogOf(self)).value_or("");
  const auto was_said = [&](auto words) { return log.find(words, log_start) != std::string::npos; };
  if (std::ranges::any_of(kRefusals, was_said)) return true;
  // It logs nothing when its id is turned away. Nobody asks again, so a slow answer is awaited.
  const std::optional<EtcdIdentity> own = ReadEtcdIdentity(LogOf(self));
  if (!own) return false;
  const auto turns_away = [&](const Member& other) {
    return TurnsAway(config, other, *own, 15 * kPatience);
  };
  if (!std::ranges::any_of(config.WithRole(net::Role::kCatalog), turns_away)) return false;
  // It may have been started meanwhile, and have given that id up itself.
  return ReadEtcdIdentity(LogOf(self)).transform([](auto now) { return now.member; }) ==
         own->member;
}

// In a grandchild, since etcd would never reap a child.
void WatchInBackground(const Config& config, const Member& self, Entrance::Way way) {
  std::error_code ignored;  // A supervisor keeps the log elsewhere.
  const std::uintmax_t log_start = fs::file_size(config.LogOf(self), ignored);
  const pid_t etcd = getpid();
  const pid_t child = fork();
  if (child == 0) {
    if (fork() == 0) {
      // Asking closes the lock's file, which would release the lock in the process that holds it.
      const bool is_supervised = IsSupervised(config, self, etcd);
      if (way == Entrance::Way::kOnOwnData) EndIfLeftBehind(config, self, etcd);
      if (way == Entrance::Way::kInOwnSeat) EndIfDeadlocked(config, self, etcd);
      Promote(config, self, etcd);
      if (!is_supervised && !cluster::PidOf(config, self) && WasRefused(config, self, log_start))
        std::ignore = StartMembers(config, {self}, 0s);
      if (way == Entrance::Way::kOnOwnData) EndIfDiverged(config, self, etcd);
      VoteUntilFounded(config, self, etcd);
    }
    _exit(0);
  }
  waitpid(child, nullptr, 0);
}

std::vector<std::string> EtcdArguments(const Config& config, const Member& self,
                                       const Entrance& entrance) {
  const net::Credentials files = config.CredentialsFor(net::Role::kCatalog);
  const std::string trusted =
      net::CredentialsIn(config.credentials_folder(), net::kControlAuthority).certificate;
  std::vector<std::string> arguments = {
      cluster::RuntimeFile("bin/etcd"), "--name=" + self.name,
      "--data-dir=" + DataOf(self).string(), "--listen-client-urls=https://" + self.ListenAddress(),
      "--advertise-client-urls=https://" + self.Address(),
      "--listen-peer-urls=https://" + self.ListenAt(self.peer_port),
      "--initial-advertise-peer-urls=" + PeerUrl(self),
      // With TLS it asks for a client's certificate there too.
      std::format("--listen-metrics-urls={}://{}", IsLoopback(self.listen_host) ? "http" : "https",
                  self.ListenAt(self.metrics_port)),
      "--initial-cluster=" + absl::StrJoin(entrance.peers, ","),
      std::format("--initial-cluster-state={}",
                  entrance.way == Entrance::Way::kFounding ? "new" : "existing"),
      "--initial-cluster-token=" + config.id,

      "--peer-cert-allowed-cn=catalog",
      // A peer is known by its role, whichever address it calls from.
      "--experimental-peer-skip-client-san-verification",
      // It would refuse a learner while any member is down. Rejoin guards the quorum instead.
      "--strict-reconfig-check=false", "--pre-vote", "--auto-compaction-retention=10m",
      "--snapshot-count=10000", "--logger=zap",
      // Its warnings include one for every request that comes as JSON.
      "--log-level=error"};
  for (const std::string_view side : {"--", "--peer-"}) {
    arguments.push_back(std::format("{}client-cert-auth", side));
    arguments.push_back(std::format("{}trusted-ca-file={}", side, trusted));
    arguments.push_back(std::format("{}cert-file={}", side, files.certificate.string()));
    arguments.push_back(std::format("{}key-file={}", side, files.key.string()));
  }
  return arguments;
}

// etcd would take settings and a proxy for its peers from these.
void ClearEnvironment() {
  clearenv();
  setenv("GOMAXPROCS", "4", 1);
}

}  // namespace

Status RunCatalogMember(const Config& config, const Member& self) {
  const Descriptor lock = SC_TRY(cluster::LockMember(config, self));
  fcntl(lock.get(), F_SETFD, 0);
  SC_TRY(CheckAddressIsFree(config, self));
  SC_TRY(MakeFolder(self.folder));
  SC_TRY(CheckNoStranger(config, self));
  std::string last_problem;
  Result<Entrance> entrance;
  const auto election_deadline = std::chrono::steady_clock::now() + 10s;
  while (!(entrance = Enter(config, self, std::chrono::steady_clock::now() < election_deadline))) {
    if (entrance.error().Is(code::kDenied)) return std::unexpected(entrance.error());
    const std::string problem = entrance.error().Text();
    if (problem != std::exchange(last_problem, problem)) spdlog::warn("waiting: {}", problem);
    std::this_thread::sleep_for(200ms);
  }
  if (ReadFile(UrlRecordOf(self)) != PeerUrl(self)) {
    SC_TRY(MakeFolder(DataOf(self)));
    SC_TRY(ReplaceFile(UrlRecordOf(self), PeerUrl(self)));
  }
  if (entrance->way == Entrance::Way::kFounding) AwaitPredecessor(config, self);
  HoldPoint("catalog.entered");
  WatchInBackground(config, self, entrance->way);
  ClearEnvironment();
  return cluster::Execute(EtcdArguments(config, self, *entrance));
}

bool HasLostCatalogData(const Config& config, const Member& member) {
  return fs::exists(StartedMarkOf(config, member)) && !fs::exists(LogOf(member));
}

void ForgetCatalogData(const Config& config, const Member& member) {
  fs::remove_all(DataOf(member));
  fs::remove(StartedMarkOf(config, member));
}

Status CheckCatalogMember(const Config& config, const Member& member) {
  const auto status = Call(config, member, "maintenance/status");
  if (!status) return Fail(status.error().sqlstate, "it does not answer");
  if (!status->contains("leader")) return Fail(code::kConflict, "it has no leader");
  if (status->value("isLearner", false)) return Fail(code::kConflict, "it is catching up");
  if (cluster::IsOutOfSpace(*status)) {
    return Fail(code::kConflict, "it is out of space, until a controller makes room");
  }
  return {};
}

}  // namespace shellcube::cli
