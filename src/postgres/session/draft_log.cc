#include "postgres/session/draft_log.h"

#include "postgres/session/coordinator.h"

namespace shellcube::postgres {
namespace {

std::vector<Draft> drafts;
std::optional<std::uint64_t> told;  // The connection that this transaction has sent requests by.

void EndTransaction(XactEvent event, void* /*argument*/) {
  if (event != XACT_EVENT_COMMIT && event != XACT_EVENT_ABORT) return;
  drafts.clear();
  if (const auto connection = std::exchange(told, std::nullopt))
    ReportEndOfTransaction(*connection);
}

void EndSubtransaction(SubXactEvent event, SubTransactionId own, SubTransactionId /*parent*/,
                       void* /*argument*/) {
  while (event == SUBXACT_EVENT_ABORT_SUB && !drafts.empty() && drafts.back().within >= own)
    drafts.pop_back();
}

}  // namespace

void InstallDraftLog() {
  RegisterXactCallback(EndTransaction, nullptr);
  RegisterSubXactCallback(EndSubtransaction, nullptr);
}

std::span<const Draft> Drafts() { return drafts; }

void NoteDraft(const Draft& draft) { drafts.push_back(draft); }

bool HasDraft(Oid relation, bool Draft::* flag) {
  return std::ranges::any_of(
      drafts, [&](const Draft& draft) { return draft.relation == relation && draft.*flag; });
}

std::uint64_t LastStep() {
  const auto last = std::ranges::find_last_if(drafts, &Draft::step);
  return last.empty() ? 0 : last.front().step;
}

std::uint64_t NewStepNumber() {
  static std::uint64_t last = 0;
  return ++last;
}

const pb::BackendReply* TryToDerive(pb::BackendRequest& request) {
  if (!told) told = Connect();
  if (!IsCurrentConnection(*told)) return nullptr;
  request.mutable_derive()->set_last_step(LastStep());
  const std::optional<Reply> reply = TryCall(request);
  return reply ? reply->message : nullptr;
}

const pb::DeriveReply& Derive(pb::BackendRequest& request) {
  const pb::BackendReply* reply = TryToDerive(request);
  if (reply == nullptr) RaiseConnectionLost();
  RaiseAnyFailure(*reply);
  return reply->derive();
}

}  // namespace shellcube::postgres
