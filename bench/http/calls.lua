-- The requests of one kind, for wrk. Arguments: the kind, the accounts, a time in milliseconds for all keys, and wrk's threads.
-- A refund undoes the payment that has its number, and a look-up finds it.
local kind, accounts, time, threads
local started = 0

function setup(thread)
  started = started + 1
  thread:set("number", started)
end

function init(args)
  kind, accounts, time, threads = args[1], tonumber(args[2]), tonumber(args[3]), tonumber(args[4])
end

local function key(series)
  return string.format("%08x-%04x-7000-800%d-%012x", math.floor(time / 65536), time % 65536, series, number)
end

local function call(method, path, body, series)
  local headers = { Authorization = "Bearer " .. os.getenv("PENNYRAIL_TOKEN"), ["Idempotency-Key"] = series and key(series) }
  return wrk.format(method, "/v1/" .. path, headers, body)
end

local function transfer(from, to, terms, series)
  local body = string.format('{"from":"%d","to":"%d","amount":5,"wait":"committed"%s}', from, to, terms)
  return call("POST", "transfers", body, series)
end

local calls = {
  payment = function(payer, payee) return transfer(payer, payee, "", 1) end,
  refund = function(payer, payee) return transfer(payee, payer, ',"refund_of":"' .. key(1) .. '"', 2) end,
  hold = function(payer) return call("POST", "holds", '{"account":"' .. payer .. '","amount":5,"expires_in_s":600}', 3) end,
  read = function(payer) return call("GET", "accounts/" .. payer) end,
  statement = function(payer) return call("GET", "accounts/" .. payer .. "/entries") end,
  ["look-up"] = function(payer) return call("GET", "accounts/" .. payer .. "/transfers/" .. key(1)) end,
  opening = function() return call("PUT", "accounts/" .. accounts + number, '{"currency":"PNY"}') end,
}

function request()
  number = number + threads
  return calls[kind](1 + number % accounts, 1 + (number + 1 + number % 997) % accounts)
end

function done(summary, latency)
  local errors = summary.errors
  local failed = errors.connect + errors.read + errors.write + errors.status + errors.timeout
  print("result", summary.requests, summary.duration, latency:percentile(50), latency:percentile(99), failed)
end
