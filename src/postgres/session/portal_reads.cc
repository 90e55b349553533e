#include "postgres/session/portal_reads.h"

#include <map>

extern "C" {
#include <storage/proc.h>
#include <tcop/pquery.h>
}

namespace shellcube::postgres {
namespace {

std::map<Portal, PortalReads> records;
std::pair<LocalTransactionId, PortalReads> outside;

void Forget(void* portal) { records.erase(static_cast<Portal>(portal)); }

}  // namespace

void PortalReads::Add(const PortalReads& other) {
  relations.insert(other.relations.begin(), other.relations.end());
  lenders.insert(other.lenders.begin(), other.lenders.end());
  for (const auto& [table, more] : other.sources) AddSources(more, "", sources[table]);
  calls.insert(other.calls.begin(), other.calls.end());
  confirmed_in = other.confirmed_in;
  if (policies) return;
  policies = other.policies;
  outer_user = other.outer_user;
}

void FollowActivePortal() {
  Portal portal = ActivePortal;
  if (portal == nullptr || records.contains(portal)) return;
  MemoryContextRegisterResetCallback(
      portal->portalContext, InContext(portal->portalContext, [&] {
        return New<MemoryContextCallback>(MemoryContextCallback{.func = Forget, .arg = portal});
      }));
  records[portal].is_block = portal->commandTag == CMDTAG_DO || portal->commandTag == CMDTAG_CALL;
}

PortalReads* ReadsOf(Portal portal) {
  const auto found = records.find(portal);
  return found != records.end() && !found->second.is_block ? &found->second : nullptr;
}

void ForEachRunningPortal(absl::FunctionRef<void(PortalReads&)> visit) {
  bool is_any_running = false;
  for (auto& [portal, reads] : records) {
    if (portal != ActivePortal && portal->status != PORTAL_ACTIVE) continue;
    is_any_running = true;
    visit(reads);
  }
  if (is_any_running) return;
  if (outside.first != MyProc->vxid.lxid) outside = {MyProc->vxid.lxid, {.is_block = true}};
  visit(outside.second);
}

Vector<Portal> StoredPortals() {
  Vector<Portal> stored;
  for (Portal portal : std::views::keys(records)) {
    if (portal->holdStore != nullptr) stored.push_back(portal);
  }
  return stored;
}

}  // namespace shellcube::postgres
