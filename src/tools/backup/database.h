// A temporary SQLite database, for lists that may exceed the memory. Not thread-safe.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <variant>

#include "base/result.h"

struct sqlite3;
struct sqlite3_stmt;

namespace diskbound {

// What exceeds its cache goes to an unnamed file in TMPDIR, or else in /var/tmp.
class Database {
 public:
  // A string is a BLOB.
  using Value = std::variant<std::nullptr_t, int64_t, std::string_view>;

  class Row {
   public:
    explicit Row(sqlite3_stmt* statement) : statement_(statement) {}
    // NULL reads as 0 and as the empty string.
    [[nodiscard]] int64_t GetInteger(int column) const;
    [[nodiscard]] std::string GetBytes(int column) const;

   private:
    sqlite3_stmt* statement_;
  };

  Database();

  // Runs one statement. `sql` must be a literal, and `visit` must not run the same one.
  Status Run(const char* sql, std::initializer_list<Value> parameters = {},
             const std::function<Status(const Row&)>& visit = nullptr);
  // Runs several statements without results.
  Status RunScript(const char* sql);

 private:
  [[nodiscard]] tl::unexpected<Error> MakeDatabaseError() const;

  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
  std::map<const char*, std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>> statements_;
};

}  // namespace diskbound
