#include "cluster/catalog/lost_edits.h"

#include <algorithm>
#include <format>

#include "base/bytes.h"
#include "cluster/catalog/spare_access.h"
#include "cluster/catalog/users.h"
#include "schema/schema.h"

namespace shellcube::cluster {
namespace {

using google::protobuf::erase_if;

// The hashes are stored, so these spellings must not change.
template <class Holder>
std::uint64_t Right(const Holder& holder, std::string_view kind, std::string_view what = {}) {
  return Checksum(std::format("{:d}{} {} {} {}", holder.name().size(), holder.name(),
                              holder.token(), kind, what));
}
std::uint64_t Right(const pb::Shared& shared) {
  return Checksum(std::format("{} {}", SharedSubject(shared), shared.token()));
}
std::uint64_t Membership(const pb::Group& group, const pb::User& user) {
  return Right(group, "member", std::to_string(Right(user, "exists")));
}

std::string SubjectOf(const pb::User& user) { return UserSubject(user.name()); }
std::string SubjectOf(const pb::Group& group) { return GroupSubject(group.name()); }

// The one with the same name and token, or null.
template <class Holders, class Holder>
auto* FindSame(Holders& holders, const Holder& holder) {
  auto* found = FindNamed(holders, holder.name());
  return found != nullptr && found->token() == holder.token() ? found : nullptr;
}

bool IsMember(const pb::Group* group, const pb::User& user) {
  return group != nullptr && std::ranges::contains(group->members(), user.name());
}

bool HasAnyGrant(const pb::User& user, const pb::Access& access) {
  const auto has_own = [](const auto& holder) {
    return std::ranges::any_of(holder.grants(), [](const pb::Grant& grant) {
      return grant.all_columns() || !grant.columns().empty();
    });
  };
  return has_own(user) || std::ranges::any_of(access.groups(), [&](const pb::Group& group) {
           return IsMember(&group, user) && has_own(group);
         });
}

class Narrowing {
 public:
  Narrowing(const pb::State& state, std::span<const std::uint64_t> before,
            const pb::SpareAccess& later)
      : state_(state), before_(before), later_(later.access()), granted_(later.granted()) {}

  std::vector<std::string> Run(pb::Access& access) {
    for (pb::Group& group : *access.mutable_groups()) {
      if (const pb::Group* later = FindSame(later_.groups(), group)) NarrowHolder(group, *later);
    }
    erase_if(*access.mutable_users(), [&](const pb::User& user) {
      if (!IsRemoved(user, later_.users())) return false;
      for (pb::Group& group : *access.mutable_groups())
        google::protobuf::erase(*group.mutable_members(), user.name());
      return true;
    });
    for (pb::User& user : *access.mutable_users()) {
      const pb::User* later = FindSame(later_.users(), user);
      if (later != nullptr) NarrowUser(user, *later, access);
      LeaveGroups(user, access);
    }
    erase_if(*access.mutable_groups(),
             [&](const pb::Group& group) { return IsRemoved(group, later_.groups()); });
    const std::vector<std::uint64_t> kept = RightsIn(later_);
    erase_if(*access.mutable_shared(), [&](const pb::Shared& shared) {
      const bool stays = !Had(Right(shared)) || std::ranges::binary_search(kept, Right(shared));
      if (stays && FindNamed(access.groups(), shared.group()) != nullptr) return false;
      done_.push_back(SharedSubject(shared) + " is taken back");
      return true;
    });
    return std::move(done_);
  }

 private:
  [[nodiscard]] bool Had(std::uint64_t right) const {
    return std::ranges::binary_search(before_, right);
  }
  [[nodiscard]] bool HadPolicy(const auto& holder, const pb::Policy& policy) const {
    return Had(Right(holder, "policy", policy.SerializeAsString()));
  }

  bool IsRemoved(const auto& holder, const auto& laters) {
    if (!Had(Right(holder, "exists")) || FindSame(laters, holder) != nullptr) return false;
    done_.push_back(SubjectOf(holder) + " is removed");
    return true;
  }

  // Beside any other that has its name.
  void AddPolicy(auto& holder, pb::Policy policy) {
    while (const pb::Policy* namesake = FindNamed(holder.policies(), policy.name())) {
      if (namesake->SerializeAsString() == policy.SerializeAsString()) return;
      policy.set_name(policy.name() + "+");
    }
    done_.push_back(std::format("{} is put under policy {}", SubjectOf(holder), policy.name()));
    *holder.add_policies() = std::move(policy);
  }

  void NarrowGrant(const auto& holder, pb::Grant& grant, const pb::Grant& later) {
    const auto table = std::ranges::find(state_.tables(), grant.table(), &pb::Table::id);
    if (table == state_.tables().end() || later.all_columns()) return;
    const bool had_all = Had(Right(holder, "grant", GrantableKey(grant.table())));
    pb::Grant left;
    left.set_table(grant.table());
    bool is_narrower = had_all && grant.all_columns();
    for (const schema::ColumnRef& column : schema::Columns(table->schema())) {
      const std::uint32_t id = column.column->id();
      if (!grant.all_columns() && !std::ranges::contains(grant.columns(), id)) continue;
      const std::string key = GrantableKey(grant.table(), id);
      // The other history may have given the id to another column.
      const auto name = granted_.names().find(key);
      const bool is_kept = std::ranges::contains(later.columns(), id) &&
                           name != granted_.names().end() && name->second == column.name();
      if (is_kept || (!had_all && !Had(Right(holder, "grant", key)))) {
        left.add_columns(id);
      } else {
        is_narrower = true;
      }
    }
    if (!is_narrower) return;
    grant = std::move(left);
    done_.push_back(
        std::format("{} loses a grant on {}", SubjectOf(holder), table->schema().name()));
  }

  template <class Holder>
  void NarrowHolder(Holder& holder, const Holder& later) {
    for (pb::Grant& grant : *holder.mutable_grants()) {
      const auto found = std::ranges::find(later.grants(), grant.table(), &pb::Grant::table);
      NarrowGrant(holder, grant, found != later.grants().end() ? *found : pb::Grant());
    }
    for (const pb::Policy& policy : later.policies()) {
      if (HadPolicy(later, policy)) continue;
      erase_if(*holder.mutable_policies(), [&](const pb::Policy& replaced) {
        return replaced.name() == policy.name() && HadPolicy(holder, replaced);
      });
      AddPolicy(holder, policy);
    }
  }

  // In the other history.
  [[nodiscard]] bool IsOfAGroup(const pb::Policy& policy, const pb::User& user) const {
    return std::ranges::any_of(later_.groups(), [&](const pb::Group& group) {
      const pb::Policy* own = FindNamed(group.policies(), policy.name());
      return IsMember(&group, user) && own != nullptr &&
             own->SerializeAsString() == policy.SerializeAsString();
    });
  }

  void NarrowUser(pb::User& user, const pb::User& later, const pb::Access& access) {
    NarrowHolder(user, later);
    if (user.verifier() != later.verifier() && Had(Right(user, "password", user.verifier()))) {
      user.set_verifier(later.verifier());
      done_.push_back(SubjectOf(user) + " gets the later password");
    }
    // Joining a group would give grants too.
    for (const pb::Group& group : later_.groups()) {
      if (!IsMember(&group, user) || IsMember(FindSame(access.groups(), group), user)) continue;
      for (const pb::Policy& policy : group.policies()) {
        const bool is_new = !HadPolicy(group, policy);
        // The user's copy of the one that it replaces.
        erase_if(*user.mutable_policies(), [&](const pb::Policy& old) {
          return is_new && old.name() == policy.name() && HadPolicy(group, old) &&
                 !HadPolicy(user, old) && !IsOfAGroup(old, user);
        });
        if (is_new || !Had(Membership(group, user))) AddPolicy(user, policy);
      }
    }
  }

  // A user who still has a grant keeps their policies, since it may be a later one that relies on
  // them.
  void LeaveGroups(pb::User& user, pb::Access& access) {
    for (pb::Group& group : *access.mutable_groups()) {
      const pb::Group* later = FindSame(later_.groups(), group);
      const bool leaves = later != nullptr ? Had(Membership(group, user)) && !IsMember(later, user)
                                           : Had(Right(group, "exists"));
      if (!leaves || google::protobuf::erase(*group.mutable_members(), user.name()) == 0) continue;
      done_.push_back(std::format("{} leaves {}", SubjectOf(user), SubjectOf(group)));
      if (!HasAnyGrant(user, access)) continue;
      for (const pb::Policy& policy : group.policies()) AddPolicy(user, policy);
    }
  }

  const pb::State& state_;
  std::span<const std::uint64_t> before_;
  const pb::Access& later_;
  const pb::Grantable& granted_;
  std::vector<std::string> done_;
};

bool IsWithin(const pb::SpareAccess& copy, const pb::Access::Gap& gap) {
  return gap.known_serial() < copy.access().serial() && copy.access().serial() < gap.next_serial();
}

}  // namespace

std::vector<std::uint64_t> RightsIn(const pb::Access& access) {
  std::vector<std::uint64_t> rights;
  const auto add = [&](const auto& holder) {
    rights.push_back(Right(holder, "exists"));
    for (const pb::Policy& policy : holder.policies())
      rights.push_back(Right(holder, "policy", policy.SerializeAsString()));
    for (const pb::Grant& grant : holder.grants()) {
      if (grant.all_columns())
        rights.push_back(Right(holder, "grant", GrantableKey(grant.table())));
      for (const std::uint32_t column : grant.columns())
        rights.push_back(Right(holder, "grant", GrantableKey(grant.table(), column)));
    }
  };
  for (const pb::User& user : access.users()) {
    add(user);
    rights.push_back(Right(user, "password", user.verifier()));
  }
  for (const pb::Group& group : access.groups()) {
    add(group);
    for (const std::string& member : group.members()) {
      if (const pb::User* user = FindNamed(access.users(), member))
        rights.push_back(Membership(group, *user));
    }
  }
  for (const pb::Shared& shared : access.shared()) rights.push_back(Right(shared));
  std::ranges::sort(rights);
  return rights;
}

std::vector<std::string> Narrow(pb::Access& access, const pb::State& state,
                                std::span<const std::uint64_t> before,
                                const pb::SpareAccess& later) {
  return Narrowing(state, before, later).Run(access);
}

bool HasLostEdits(const pb::Access& access, const pb::SpareAccess& copy) {
  return std::ranges::any_of(access.gaps(), std::bind_front(IsWithin, std::cref(copy)));
}

std::vector<std::string> TakeLostEdits(pb::Access& access, const pb::State& state,
                                       const pb::SpareAccess& copy) {
  std::vector<std::string> done;
  for (pb::Access::Gap& gap : *access.mutable_gaps()) {
    if (!IsWithin(copy, gap)) continue;
    const std::vector<std::uint64_t> before(gap.rights().begin(), gap.rights().end());
    std::ranges::move(Narrow(access, state, before, copy), std::back_inserter(done));
    const std::vector<std::uint64_t> rights = RightsIn(copy.access());
    gap.mutable_rights()->Assign(rights.begin(), rights.end());
    gap.set_known_serial(copy.access().serial());
  }
  return done;
}

}  // namespace shellcube::cluster
