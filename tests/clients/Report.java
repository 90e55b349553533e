import java.sql.Date;
import java.sql.DriverManager;

/** Prints answers through JDBC. The argument is the schema that holds `visits`. */
public class Report {
  public static void main(String[] arguments) throws Exception {
    var environment = System.getenv();
    var url = "jdbc:postgresql://%s:%s/%s?sslmode=require".formatted(
        environment.get("PGHOST"), environment.get("PGPORT"), environment.get("PGDATABASE"));
    try (var connection =
        DriverManager.getConnection(url, environment.get("PGUSER"), environment.get("PGPASSWORD"))) {
      var columns = connection.getMetaData().getColumns(null, arguments[0], "visits", null);
      while (columns.next()) {
        System.out.println(columns.getString("COLUMN_NAME") + " " + columns.getString("TYPE_NAME"));
      }

      connection.setAutoCommit(false);
      var statement = connection.prepareStatement(
          "SELECT region, count(DISTINCT pid), sum(cost) FROM " + arguments[0] + ".visits"
              + " WHERE day >= ? AND sex = ? AND age = ANY (?) GROUP BY region ORDER BY region");
      statement.setFetchSize(2);
      // The driver prepares on the server from the fifth run, and PostgreSQL then tries a generic plan.
      for (int month = 1; month <= 12; month++) {
        statement.setDate(1, Date.valueOf("2024-" + month + "-01"));
        statement.setString(2, month % 2 == 0 ? "F" : "M");
        statement.setObject(3, new int[] {5 * month, 70, 75});
        var rows = statement.executeQuery();
        while (rows.next()) {
          System.out.println(rows.getString(1) + " " + rows.getLong(2) + " " + rows.getBigDecimal(3));
        }
      }
    }
  }
}
