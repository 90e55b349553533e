#include "postgres/supply/claim.h"

#include "postgres/session/coordinator.h"

namespace shellcube::postgres {
namespace {

std::uint64_t last_number = 0;
std::vector<std::uint64_t> live;

}  // namespace

Claim::Claim(std::uint64_t version) : version_(version), number_(++last_number) {
  live.push_back(number_);
}

Claim::~Claim() { std::erase(live, number_); }

const pb::SupplyReply& Claim::Ask(pb::BackendRequest& request) const {
  pb::SupplyRequest& supply = *request.mutable_supply();
  supply.set_version(version_);
  supply.set_claim(number_);
  supply.mutable_live_claims()->Assign(live.begin(), live.end());
  const pb::BackendReply& reply = *Call(request).message;
  RaiseAnyFailure(reply);
  return reply.supply();
}

}  // namespace shellcube::postgres
