// Turns what a transaction has touched into one commit of the cluster.
#pragma once

#include "postgres/saved/units.h"

namespace shellcube::postgres {

// Whether the unit belongs in the cluster. Requires: AsExtension.
bool IsToBeSaved(Address unit, const Identity& identity);

// Whatever is outside analysts' schemas is ignored. Requires: it comes from Own, and AsExtension.
class Edits {
 public:
  Edits();
  Edits(const Edits&) = delete;
  Edits& operator=(const Edits&) = delete;
  ~Edits();

  // The unit has been made, altered or dropped.
  void Define(Address unit);
  // Its rows may have changed.
  void Write(Oid table);
  void Count(Oid sequence);

  // Commits them, writes their records, and adds the commit to `awaited`. Raises if it has not
  // committed, or with 40003 if it may have.
  void Commit(pb::AwaitSavedRequest& awaited);

 private:
  struct Edit {
    Address unit;
    pb::SavedEdit::Kind kind = pb::SavedEdit::KNOW;
    std::optional<SavedRecord> record;
    std::optional<Identity> identity;  // Only if it is changed, and is to be saved.
    bool is_defined = false;           // By this transaction.
    bool is_described = false;
    bool is_written = false;
    bool is_whole = false;  // All of its rows are sent.

    [[nodiscard]] bool matters() const { return record || identity; }
    [[nodiscard]] bool changes() const { return matters() && kind >= pb::SavedEdit::DROP; }
  };

  Edit& Of(Address unit);
  void Mention(Address unit, pb::SavedEdit::Kind kind);
  Edit* Change(Address unit);
  void KeepSchema(const Identity& content);
  void AddParents();
  void WarnOfLocalNeeds();
  void AddDependents();
  void AddAssumptions();
  void LockRelations();
  void SendRows(const Edit& edit);
  Vector<std::string_view> LockSchemas();
  void Fill(Edit& edit, pb::SavedEdit& sent) const;
  void Record(const pb::SaveReply& reply);

  std::vector<std::unique_ptr<Edit>> edits_;
  absl::flat_hash_map<Address, Edit*> by_unit_;
  pb::BackendRequest& request_;
  bool has_open_change_ = false;
};

}  // namespace shellcube::postgres
