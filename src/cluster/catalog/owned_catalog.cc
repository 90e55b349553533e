#include "cluster/catalog/owned_catalog.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <format>

#include "cluster/commit/bootstrap.h"
#include "cluster/commit/records.h"
#include "net/anchors.h"

namespace shellcube::cluster {
namespace {

constexpr const char* kOwnerKey = "cluster/owner";
constexpr std::string_view kSeparator = ", ";

}  // namespace

OwnedCatalog::OwnedCatalog(const Config& config, const net::Credentials& credentials)
    : etcd_(config.CatalogUrls(), config.ForCatalog(credentials), KeyPrefixOf(config)),
      is_sites_(config.WithRole(net::Role::kCatalog).empty()),
      is_controllers_(credentials.certificate ==
                      config.CredentialsFor(net::Role::kController).certificate),
      anchors_(config.CredentialsFor(net::Role::kAdmin).anchors) {}

bool OwnedCatalog::IsOurs(const Entry& owner) const {
  const std::vector<std::string> theirs = absl::StrSplit(owner.value, kSeparator);
  return net::AreOneCluster(theirs, anchors_);
}

Result<std::uint64_t> OwnedCatalog::Claim() {
  const Transaction::Put own{kOwnerKey, absl::StrJoin(anchors_, kSeparator)};
  std::optional<Entry> owner = SC_TRY(etcd_.Get(kOwnerKey));
  if (!owner) {
    Transaction claim{.guards = {{kOwnerKey}}, .puts = {own}};
    // An earlier release's controller leads without having claimed the keys.
    if (is_sites_) claim.guards.push_back({kLeaderKey});
    SC_TRY(etcd_.Apply(claim));
    owner = SC_TRY(etcd_.Get(kOwnerKey));
  }
  if (!owner) return Fail(code::kUnavailable, "a controller of an earlier release still leads");
  if (!IsOurs(*owner)) {
    return Fail(
        code::kDenied,
        std::format("the keys in etcd belong to another copy of this cluster, at {}", owner->value),
        std::format("Give this copy {} of its own. If the cluster has moved for good, run "
                    "'shellcube reset-catalog'.",
                    is_sites_ ? "an etcd" : "catalog addresses"));
  }
  // Members may be replaced one after another. A command, or a process that has long been running,
  // may have an earlier file, and would take a step back.
  if (owner->value != own.value && is_controllers_ && claimed_at_ == 0) {
    SC_TRY(
        etcd_.Apply({.guards = {{.key = kOwnerKey, .revision = owner->modified}}, .puts = {own}}));
  }
  return claimed_at_ = owner->created;
}

Result<Outcome> OwnedCatalog::Apply(const Transaction& transaction) {
  Transaction guarded = transaction;
  std::uint64_t& claim =
      guarded.guards.emplace_back(kOwnerKey, Transaction::Guard::kCreated, claimed_at_).revision;
  if (claim == 0) claim = SC_TRY(Claim());
  while (true) {
    Outcome outcome = SC_TRY(etcd_.Apply(guarded));
    if (outcome.applied) return outcome;
    const std::uint64_t current = SC_TRY(Claim());
    // An emptied catalog may have been claimed again at the same revision.
    if (std::exchange(claim, current) == current && !transaction.guards.empty()) return outcome;
  }
}

Status OwnedCatalog::EvictOtherCopy() {
  const std::optional<Entry> owner = SC_TRY(etcd_.Get(kOwnerKey));
  if (!owner || IsOurs(*owner)) return {};
  const Transaction eviction{
      .guards = {{.key = kOwnerKey, .revision = owner->modified}, {kLeaderKey}},
      .deleted_prefixes = {""}};
  if (SC_TRY(etcd_.Apply(eviction)).applied) return {};
  return Fail(code::kConflict,
              std::format("another copy of this cluster is using that etcd, with controllers at {}",
                          owner->value),
              "Give this copy an etcd of its own, or stop the other for good.");
}

}  // namespace shellcube::cluster
