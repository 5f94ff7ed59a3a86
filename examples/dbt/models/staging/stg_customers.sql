select id as customer_id, upper(region) as region from {{ source('shop', 'customers') }}
