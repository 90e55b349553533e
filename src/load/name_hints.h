// What a column's name suggests about its values. Names are in lower case.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace shellcube::load {

// Never empty.
std::vector<std::string> WordsOf(std::string_view name);

// Such as "subject", "patient_no", "patientid" or "f.eid".
bool NamesAPerson(std::string_view name);

// Such as "dob" or "order_date_key".
bool NamesADate(std::string_view name);

enum class Hint : unsigned char {
  kNone,
  kQuantity,  // "age": no code, though it may be a level.
  kAmount,    // "cost": to be added up.
  kCategory,  // "year", "stage": a level, if its numbers are whole.
  kDate,      // "dob"
  kKey,       // "visit_id": never added up.
  kCode,      // "icd9": nor is 250.1 the same as 250.10.
};

Hint HintOf(std::string_view name);

inline bool SaysNoRole(Hint hint) { return hint == Hint::kNone || hint == Hint::kQuantity; }

}  // namespace shellcube::load
