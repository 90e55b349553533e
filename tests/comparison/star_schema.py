"""The Star Schema Benchmark (O'Neil, O'Neil and Chen) as one flat table.

It has the columns that the 13 questions use, with the specification's domains and formulas. The
random draws are our own, so the answers are not those of the benchmark's own generator.
"""

import duckdb

SCHEMA = """
table = "lineorder"
entity = "lo_custkey integer"
measures = ["lo_quantity integer", "lo_extendedprice integer", "lo_discount integer",
            "lo_revenue integer", "lo_supplycost integer"]
[dimensions]
date = ["d_year integer", "d_yearmonthnum integer", "lo_orderdate date"]
month = ["d_yearmonth text"]
week = ["d_weeknuminyear integer"]
customer = ["c_region text", "c_nation text", "c_city text"]
supplier = ["s_region text", "s_nation text", "s_city text"]
part = ["p_mfgr text", "p_category text", "p_brand1 text"]
"""

NATIONS = {
    "AFRICA": ["ALGERIA", "ETHIOPIA", "KENYA", "MOROCCO", "MOZAMBIQUE"],
    "AMERICA": ["ARGENTINA", "BRAZIL", "CANADA", "PERU", "UNITED STATES"],
    "ASIA": ["CHINA", "INDIA", "INDONESIA", "JAPAN", "VIETNAM"],
    "EUROPE": ["FRANCE", "GERMANY", "ROMANIA", "RUSSIA", "UNITED KINGDOM"],
    "MIDDLE EAST": ["EGYPT", "IRAN", "IRAQ", "JORDAN", "SAUDI ARABIA"],
}

# An order has one to seven lines. There are as many customers, suppliers and parts as at scale 1.
_ROWS = """
WITH lines AS (
    SELECT draw(o, 1, 30000) + 1 AS customer, DATE '1992-01-01' + draw(o, 2, 2406) AS day,
           draw(o * 8 + l, 3, 2000) + 1 AS supplier, draw(o * 8 + l, 4, 200000) + 1 AS part,
           draw(o * 8 + l, 5, 50) + 1 AS quantity, draw(o * 8 + l, 6, 11) AS discount,
           90000 + part // 10 % 20001 + 100 * (part % 1000) AS price
    FROM range({orders}) AS orders(o), range(7) AS line(l) WHERE l <= draw(o, 7, 7))
SELECT customer AS lo_custkey, day AS lo_orderdate, year(day)::integer AS d_year,
       (year(day) * 100 + month(day))::integer AS d_yearmonthnum,
       strftime(day, '%b%Y') AS d_yearmonth, (dayofyear(day) // 7 + 1)::integer AS d_weeknuminyear,
       c.region AS c_region, c.nation AS c_nation, c.city AS c_city,
       s.region AS s_region, s.nation AS s_nation, s.city AS s_city,
       'MFGR#' || (draw(part, 8, 5) + 1) AS p_mfgr, p_mfgr || (draw(part, 9, 5) + 1) AS p_category,
       p_category || (draw(part, 10, 40) + 1) AS p_brand1,
       quantity AS lo_quantity, discount AS lo_discount, quantity * price AS lo_extendedprice,
       quantity * price * (100 - discount) // 100 AS lo_revenue, price * 6 // 10 AS lo_supplycost
FROM lines JOIN cities c ON c.number = draw(customer, 11, 250)
           JOIN cities s ON s.number = draw(supplier, 12, 250)
"""


def write(path, orders, seed):
    database = duckdb.connect()
    database.execute(
        "CREATE MACRO draw(number, purpose, choices) AS "
        f"(md5_number_lower(concat_ws(' ', {seed}, number, purpose)) % choices::ubigint)::integer"
    )
    database.execute("CREATE TABLE cities (number integer, region text, nation text, city text)")
    cities = [
        (region, nation, f"{nation:9.9}{digit}")
        for region, nations in NATIONS.items()
        for nation in nations
        for digit in range(10)
    ]
    numbered = [(number, *city) for number, city in enumerate(cities)]
    database.executemany("INSERT INTO cities VALUES (?, ?, ?, ?)", numbered)
    database.execute(f"COPY ({_ROWS.format(orders=orders)}) TO '{path}'")


def _discounts(where):
    return f"SELECT sum(lo_extendedprice * lo_discount) AS revenue FROM lineorder WHERE {where}"


def _brands(where):
    return (
        f"SELECT sum(lo_revenue), d_year, p_brand1 FROM lineorder WHERE {where} "
        "GROUP BY d_year, p_brand1 ORDER BY d_year, p_brand1"
    )


def _trade(level, where):
    return (
        f"SELECT c_{level}, s_{level}, d_year, sum(lo_revenue) AS revenue FROM lineorder "
        f"WHERE {where} GROUP BY c_{level}, s_{level}, d_year ORDER BY d_year, revenue DESC, 1, 2"
    )


def _profit(keys, where):
    return (
        f"SELECT {keys}, sum(lo_revenue - lo_supplycost) AS profit FROM lineorder "
        f"WHERE c_region = 'AMERICA' AND {where} GROUP BY {keys} ORDER BY {keys}"
    )


_YEARS = "d_year >= 1992 AND d_year <= 1997"
_LAST_YEARS = "(d_year = 1997 OR d_year = 1998)"
_MAKERS = "s_region = 'AMERICA' AND (p_mfgr = 'MFGR#1' OR p_mfgr = 'MFGR#2')"
_CITIES = (
    "(c_city = 'UNITED KI1' OR c_city = 'UNITED KI5') "
    "AND (s_city = 'UNITED KI1' OR s_city = 'UNITED KI5')"
)

QUESTIONS = {
    "1.1": _discounts("d_year = 1993 AND lo_discount BETWEEN 1 AND 3 AND lo_quantity < 25"),
    "1.2": _discounts(
        "d_yearmonthnum = 199401 AND lo_discount BETWEEN 4 AND 6 AND lo_quantity BETWEEN 26 AND 35"
    ),
    "1.3": _discounts(
        "d_weeknuminyear = 6 AND d_year = 1994 AND lo_discount BETWEEN 5 AND 7 "
        "AND lo_quantity BETWEEN 26 AND 35"
    ),
    "2.1": _brands("p_category = 'MFGR#12' AND s_region = 'AMERICA'"),
    "2.2": _brands("p_brand1 BETWEEN 'MFGR#2221' AND 'MFGR#2228' AND s_region = 'ASIA'"),
    "2.3": _brands("p_brand1 = 'MFGR#2221' AND s_region = 'EUROPE'"),
    "3.1": _trade("nation", f"c_region = 'ASIA' AND s_region = 'ASIA' AND {_YEARS}"),
    "3.2": _trade(
        "city", f"c_nation = 'UNITED STATES' AND s_nation = 'UNITED STATES' AND {_YEARS}"
    ),
    "3.3": _trade("city", f"{_CITIES} AND {_YEARS}"),
    "3.4": _trade("city", f"{_CITIES} AND d_yearmonth = 'Dec1997'"),
    "4.1": _profit("d_year, c_nation", _MAKERS),
    "4.2": _profit("d_year, s_nation, p_category", f"{_MAKERS} AND {_LAST_YEARS}"),
    "4.3": _profit(
        "d_year, s_city, p_brand1",
        f"s_nation = 'UNITED STATES' AND {_LAST_YEARS} AND p_category = 'MFGR#14'",
    ),
}
