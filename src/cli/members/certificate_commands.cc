// The commands that renew the certificates, and replace every key.
//
// etcd reads its authority only when it starts, and a renewal leaves earlier certificates for the
// same key valid. So a leaked key is shut out by replacing the authorities, not by a list.
#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include <array>
#include <format>
#include <print>

#include "base/file.h"
#include "base/parallel.h"
#include "cli/command.h"
#include "cli/file_owner.h"
#include "cli/members/cluster_folder.h"
#include "cli/members/members.h"
#include "cluster/runtime/health_endpoint.h"
#include "cluster/runtime/http.h"
#include "net/certificates.h"
#include "proto/node.pb.h"
#include "store/file_system.h"

namespace shellcube::cli {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;
using cluster::Config;
using cluster::Member;

// They wait for members, and a silent one takes seconds.
constexpr std::size_t kCheckingThreads = 64;
constexpr auto kProbeTimeout = 5s;

// Which generation's authority a caller trusts, and which one's certificate it shows.
struct Caller {
  std::string_view trusts;
  std::string_view shows;
};

// As credentials/ does after the first step. An interrupted second has left certificates of each.
constexpr std::string_view kBoth = "both";

struct Step {
  // What every member must do once the step has reached it.
  Caller caller;
  bool admitted;
  std::string_view shortfall;
  std::string_view done;
  std::string_view next;
};

constexpr std::array<Step, 3> kSteps = {
    {{.caller = {.trusts = kBoth, .shows = "new"},
      .admitted = true,
      .shortfall = "the new authorities are not trusted by",
      .done = "the new authorities are trusted beside the old",
      .next = "Copy credentials/ to each host, and restart the catalog's members one at a time."},
     {.caller = {.trusts = "new", .shows = "new"},
      .admitted = true,
      .shortfall = "an old certificate is still shown by",
      .done = "every role has a new key and certificate",
      .next = "Copy credentials/ to each host."},
     {.caller = {.trusts = "new", .shows = "old"},
      .admitted = false,
      .shortfall = "the old certificates are still accepted by",
      .done = "the old authorities are no longer trusted, and the administrator has a new password",
      .next = "Copy credentials/ to each host, and restart every member one at a time, which ends "
              "the connections made with old keys."}}};

// It holds both generations, and the number of steps done.
fs::path WorkFolder(const Config& config) { return config.folder / "rekey"; }

Result<std::size_t> StepsDone(const Config& config) {
  const fs::path path = WorkFolder(config) / "step";
  std::size_t done = 0;
  if (absl::SimpleAtoi(SC_TRY(ReadIfPresent(path)).value_or("0"), &done)) return done;
  return Fail(code::kCorrupt, std::format("{} is damaged", path.string()),
              "Write the number of steps done into it.");
}

// Issuing without them would make new authorities, which no other host trusts.
Status CheckAuthorityKeys(const Config& config) {
  for (const std::string_view name : {net::kControlAuthority, std::string_view("data-authority")}) {
    if (fs::exists(net::CredentialsIn(config.credentials_folder(), name).key)) continue;
    return Fail(code::kNotFound, "this copy of the cluster folder lacks the authorities' keys",
                "Run this on the machine that has them. If they are lost, run 'shellcube rekey "
                "--at-once'.");
  }
  return {};
}

Status Prepare(const Config& config) {
  const fs::path work = WorkFolder(config);
  SC_TRY(MakeFolder(work));
  // An interrupted first step may have altered the credentials, so what it saved stays.
  if (!SC_TRY(IsPresent(work / "old"))) {
    SC_TRY(MakeFolder(work / "saved"));
    for (const fs::directory_entry& entry : fs::directory_iterator(config.credentials_folder())) {
      if (!entry.is_regular_file()) continue;
      SC_TRY(ReplaceFile(work / "saved" / entry.path().filename(), SC_TRY(ReadFile(entry.path())),
                         static_cast<mode_t>(entry.status().permissions())));
    }
    fs::rename(work / "saved", work / "old");
    SC_TRY(store::LocalFileSystem().SyncFolder(work));
  }
  return MakeCredentials(config, work / "new");
}

// Makes credentials/ what it should be after `done` steps.
Status Install(const Config& config, std::size_t done) {
  const fs::path work = WorkFolder(config);
  for (const fs::directory_entry& entry : fs::directory_iterator(work / "new")) {
    const std::string name = entry.path().filename();
    const bool is_role = !name.contains("authority") && name != "password";
    const bool is_trusted =
        name == "authority.crt" || name == std::format("{}.crt", net::kControlAuthority);
    std::string contents = SC_TRY(ReadFile(entry.path()));
    if (done < (is_role ? 2 : 3)) {
      if (!is_trusted) continue;
      contents.insert(0, SC_TRY(ReadFile(work / "old" / name)));
    }
    SC_TRY(ReplaceFile(config.credentials_folder() / name, contents,
                       static_cast<mode_t>(entry.status().permissions())));
  }
  return ReplaceFile(work / "step", std::to_string(done));
}

// Tries to connect to members as one kind of caller. Thread-safety: any thread.
class Prober {
 public:
  static Result<Prober> Create(const Config& config, const Caller& caller) {
    net::Credentials credentials = net::CredentialsIn(WorkFolder(config) / caller.shows, "admin");
    const fs::path trusted =
        caller.trusts == kBoth ? config.credentials_folder() : WorkFolder(config) / caller.trusts;
    credentials.authority = net::CredentialsIn(trusted, {}).authority;
    credentials.anchors = config.CredentialsFor(net::Role::kAdmin).anchors;
    return Prober(config, credentials, SC_TRY(net::Network::Create(credentials, 1)));
  }

  [[nodiscard]] bool IsAdmitted(const std::string& etcd_url) const {
    return cluster::Fetch({.url = etcd_url + "/version",
                           .credentials = for_catalog_,
                           .timeout = kProbeTimeout})
        .has_value();
  }

  [[nodiscard]] bool IsAdmitted(const Member& member) const {
    if (member.role == net::Role::kCatalog) return IsAdmitted("https://" + member.Address());
    // Only a node knows this request, but even a refusal shows that the connection was made.
    const auto reply = network_->Ask<pb::NodeStatus>({member.Address(), member.role},
                                                     pb::NodeStatusRequest(), {}, kProbeTimeout);
    return reply || !reply.error().Is(code::kUnavailable);
  }

 private:
  Prober(const Config& config, const net::Credentials& credentials,
         std::unique_ptr<net::Network> network)
      : for_catalog_(config.ForCatalog(credentials)), network_(std::move(network)) {}

  net::Credentials for_catalog_;
  std::unique_ptr<net::Network> network_;
};

// The live members, and those of a site's etcd, that the step has not reached.
Result<std::vector<std::string>> Laggards(const Config& config, const Step& step) {
  const Prober prober = SC_TRY(Prober::Create(config, step.caller));
  const Prober control = SC_TRY(Prober::Create(config, {.trusts = "new", .shows = "new"}));
  const auto lags = [&](const auto& target) {
    const auto began = std::chrono::steady_clock::now();
    if (prober.IsAdmitted(target)) return !step.admitted;
    // A failure is a refusal of the certificate only if it is prompt, and the new one gets in.
    return step.admitted || std::chrono::steady_clock::now() - began >= kProbeTimeout ||
           !control.IsAdmitted(target);
  };
  std::vector<std::string> names(config.members.size());
  SC_TRY(ParallelFor(names.size(), kCheckingThreads, [&](std::size_t index) -> Status {
    const Member& member = config.members[index];
    if (const Status health =
            cluster::CheckHealth(member, 5s, config.CredentialsFor(net::Role::kAdmin));
        !health && health.error().Is(code::kUnavailable)) {
      spdlog::warn("{} does not answer; copy credentials/ there before it starts", member.name);
    } else if (lags(member)) {
      names[index] = member.name;
    }
    return {};
  }));
  std::erase(names, "");
  for (const std::string& url : config.external_catalog) {
    if (lags(url)) names.push_back(url);
  }
  return names;
}

Status Rekey(const Config& config, bool at_once) {
  const AsOwnerOf owner(config.credentials_folder());
  const Descriptor lock = SC_TRY(LockFolder(config.folder));
  const std::size_t done = std::min(SC_TRY(StepsDone(config)), kSteps.size());
  if (done == 0 && !at_once) SC_TRY(CheckAuthorityKeys(config));
  // An unfinished rekey's keys are in use already, and may be those that have leaked.
  if (at_once) fs::remove_all(WorkFolder(config));
  if (done == 0 || at_once) SC_TRY(Prepare(config));
  if (at_once) {
    SC_TRY(Install(config, kSteps.size()));
    fs::remove_all(WorkFolder(config));
    std::println(
        "Replaced every key, and the administrator's password. Stop every member, copy "
        "credentials/ to each host, and start them.");
    return {};
  }
  if (done > 0) {
    const Step& last = kSteps.at(done - 1);
    if (const auto names = SC_TRY(Laggards(config, last)); !names.empty()) {
      return Fail(code::kConflict, std::format("{} {}", last.shortfall, absl::StrJoin(names, ", ")),
                  std::string(last.next));
    }
  }
  if (done == kSteps.size()) {
    fs::remove_all(WorkFolder(config));
    std::println("Finished: every live member refuses the old certificates.");
    return {};
  }
  SC_TRY(Install(config, done + 1));
  std::println("Step {} of {}: {}.\n{} Then run this again.", done + 1, kSteps.size(),
               kSteps.at(done).done, kSteps.at(done).next);
  return {};
}

const Command kRekey("rekey",
                     "Replaces every key and authority, a step at a time, to shut out a leaked one",
                     [](CLI::App& app) -> ClusterAction {
                       auto at_once = std::make_shared<bool>();
                       app.add_flag("--at-once", *at_once,
                                    "In one step, after which the whole cluster must restart");
                       return [at_once](const Config& config) { return Rekey(config, *at_once); };
                     });

Status Renew(const Config& config) {
  if (fs::exists(WorkFolder(config))) {
    return Fail(code::kConflict, "the keys are being replaced", "Finish with 'shellcube rekey'.");
  }
  const AsOwnerOf owner(config.credentials_folder());
  if (fs::exists(config.CredentialsFor(net::Role::kAdmin).authority))
    SC_TRY(CheckAuthorityKeys(config));
  SC_TRY(RenewCertificates(config, config.credentials_folder()));
  std::println("Renewed the certificates for two years.{}",
               IsLocal(config) ? "" : " Copy credentials/*.crt to each host.");
  return {};
}

const Command kRenew("renew", "Renews the certificates, which running members then take up",
                     [](CLI::App& /*app*/) -> ClusterAction { return Renew; });

}  // namespace
}  // namespace shellcube::cli
