#include "gateway/saved_desk.h"

#include <algorithm>
#include <format>
#include <future>

#include "cluster/derived/tables.h"
#include "cluster/rights/shared.h"
#include "cluster/rights/users.h"
#include "cluster/saved/saved_rows.h"

namespace shellcube::gateway {
namespace {

// A gateway that is at work says so after half a second.
constexpr std::chrono::seconds kSilence{3};

}  // namespace

Result<pb::SaveReply> SavedDesk::Progress(const pb::State& state,
                                          const pb::SavedProgressRequest& request) {
  const cluster::SectionPtr section = SC_TRY(sections_.Of(state, request.token()));
  pb::SaveReply reply;
  if (request.key().empty()) {
    for (const pb::SavedObject& object : section->objects())
      reply.add_objects()->set_stamp(object.stamp());
    return reply;
  }
  const pb::SavedObject* object = cluster::FindObject(*section, request.key());
  *reply.add_objects() = object != nullptr ? cluster::ProgressOf(*object) : pb::SavedProgress();
  return reply;
}

Status SavedDesk::CheckNameIsFree(const pb::State& state, const pb::Shared& shared) {
  const pb::Group* group = cluster::FindNamed(state.access().groups(), shared.group());
  if (group == nullptr) return {};
  const auto is_saved = [&](const pb::SavedObject& object) {
    return cluster::HasNameOf(object, shared);
  };
  const auto is_derived = [&](const pb::Table& table) {
    return table.derived().schema() == shared.group() &&
           table.derived().definition().name() == shared.name();
  };
  if (std::ranges::none_of(SC_TRY(sections_.Of(state, group->token()))->objects(), is_saved) &&
      std::ranges::none_of(state.tables(), is_derived))
    return {};
  return Fail(code::kNameTaken,
              std::format("a member has made {} in the schema {}", shared.name(), shared.group()),
              "Drop that, or share under another name.");
}

// One that has been silent is still asked, but not waited for until it has been heard from again.
Status SavedDesk::AwaitOthers(const cluster::Nodes& gateways, const pb::AwaitSavedRequest& request,
                              bool this_one_too) {
  net::Network& network = cluster_.network();
  std::vector<std::pair<std::string, std::future<Status>>> awaited;
  for (const pb::Node& gateway : gateways) {
    const net::Peer peer(gateway.address(), net::Role::kGateway, gateway.id());
    const auto answer = std::make_shared<std::promise<Status>>();
    // This one is always told. Else a change that is undone at once would look to it like none.
    if (gateway.address() != address_ || this_one_too) {
      const std::scoped_lock lock(mutex_);
      const auto silent = silent_since_.find(gateway.address());
      if (silent == silent_since_.end() || network.LastHeardFrom(peer) > silent->second)
        awaited.emplace_back(gateway.address(), answer->get_future());
    }
    network.Send<pb::Done>(peer, request, {}, kSilence, [answer](const auto& reply) {
      answer->set_value(reply.transform([](const auto&) {}));
    });
  }
  const auto asked = Clock::now();
  Status outcome;
  for (auto& [address, future] : awaited) {
    const Status answer = future.get();
    if (!answer && answer.error().Is(cluster::kStillFilling)) outcome = answer;
    const std::scoped_lock lock(mutex_);
    // One that refuses at once costs nothing, and must be waited for as soon as it is back.
    if (!answer && answer.error().Is(code::kUnavailable) && Clock::now() - asked > kSilence / 2) {
      silent_since_[address] = Clock::now();
    } else {
      silent_since_.erase(address);
    }
  }
  return outcome;
}

}  // namespace shellcube::gateway
